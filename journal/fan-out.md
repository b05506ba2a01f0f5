# Fan-out
