package record

import "bytes"

// GetPrefixEnd returns the smallest key above every key that starts with prefix, or
// nil if there is none. No database key starts with 0xff, so its prefixes have an end.
func GetPrefixEnd(prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if prefix[length-1] != 0xff {
			end := bytes.Clone(prefix[:length])
			end[length-1]++
			return end
		}
	}
	return nil
}

// GetSuccessor returns the smallest key above key.
func GetSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }
