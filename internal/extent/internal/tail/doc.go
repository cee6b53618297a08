// Package tail holds a Packer's knowledge of the bytes that are not in stripes yet: those in its memory, and
// which journals have the others. It performs no I/O.
package tail
