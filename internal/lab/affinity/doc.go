// Package affinity keeps threads and processes to some of the cores of a Linux machine.
package affinity
