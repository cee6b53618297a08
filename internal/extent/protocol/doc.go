// Package protocol defines the requests that the extent clients send to a drive, and their errors.
package protocol
