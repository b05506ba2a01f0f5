# Previous values, past states, and what a closed period vouches for
