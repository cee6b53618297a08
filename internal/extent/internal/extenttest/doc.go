// Package extenttest runs one set on in-memory drives, in simulated time, for the tests of extent's clients.
package extenttest
