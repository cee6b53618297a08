// Package writer streams bytes into extents of their own, and verifies them. Copy is the one way
// in which stored bytes get to a new extent.
package writer
