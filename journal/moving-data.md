# Moving data
