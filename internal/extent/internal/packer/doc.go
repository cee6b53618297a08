// Package packer appends bodies to shared extents. It acknowledges them in offset order, each
// when the journals or the stripes protect it against the loss of m members; see sharedExtent.
package packer
