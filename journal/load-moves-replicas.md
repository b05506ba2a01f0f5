# Load moves replicas
