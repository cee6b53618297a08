// Package base has the types, errors and sizes that all clients of extents share. It performs no I/O.
package base
