package iam

import (
	"encoding/binary"
	"iter"
	"math"
	"net/netip"
	"strings"
)

// A parsed policy is one string of nested lists, of which statement and condition are views. With 10,000 policies, a request finds
// none in a CPU cache, and the collector marks all: each further allocation costs both (journal/policies.md). The form is never stored.

// list is a sequence of strings, each after its length in listLengthBytes.
type list string

const listLengthBytes = 4

func newList(items ...string) list {
	var packed strings.Builder
	for _, item := range items {
		packed.Write(binary.LittleEndian.AppendUint32(make([]byte, 0, listLengthBytes), uint32(len(item))))
		packed.WriteString(item)
	}
	return list(packed.String())
}

// removeFirst needs a list that is not empty.
func (l *list) removeFirst() string {
	packed := string(*l)
	end := listLengthBytes + binary.LittleEndian.Uint32([]byte(packed[:listLengthBytes]))
	*l = list(packed[end:])
	return packed[listLengthBytes:end]
}

func (l list) containsAny(isSelected func(item string) bool) bool {
	for l != "" {
		if isSelected(l.removeFirst()) {
			return true
		}
	}
	return false
}

func (l list) containsPattern(isSelected func(pattern) bool) bool {
	return l.containsAny(func(item string) bool { return isSelected(pattern(item)) })
}

// flags has one bit for each Boolean field, the first in the lowest.
type flags byte

func packFlags(values ...bool) (packed byte) {
	for index, value := range values {
		if value {
			packed |= 1 << index
		}
	}
	return packed
}

func (f *flags) removeFirst() bool {
	value := *f&1 != 0
	*f >>= 1
	return value
}

// pack returns | actions | flags | list of resources, conditions, principals' names and the statement's name |.
func (s *statement) pack() string {
	p := &s.principals
	return string(append(s.actions[:], packFlags(s.isDeny, s.isPublic, s.negatesResources, p.isPresent, p.isNegated, p.hasEveryone, p.hasAccount))) +
		string(newList(string(s.resources), string(s.conditions), string(p.names), s.name))
}

func (s *statement) unpack(packed string) {
	const flagsIndex = len(actionSet{})
	copy(s.actions[:], packed)
	bits, lists, p := flags(packed[flagsIndex]), list(packed[flagsIndex+1:]), &s.principals
	s.isDeny, s.isPublic, s.negatesResources = bits.removeFirst(), bits.removeFirst(), bits.removeFirst()
	p.isPresent, p.isNegated, p.hasEveryone, p.hasAccount = bits.removeFirst(), bits.removeFirst(), bits.removeFirst(), bits.removeFirst()
	s.resources, s.conditions, p.names, s.name = list(lists.removeFirst()), list(lists.removeFirst()), list(lists.removeFirst()), lists.removeFirst()
}

func (p *Policy) listStatements() iter.Seq[statement] {
	return func(yield func(statement) bool) {
		var s statement
		for rest := p.statements; rest != ""; {
			if s.unpack(rest.removeFirst()); !yield(s) {
				return
			}
		}
	}
}

// pack returns | value type | accepted orderings | key | flags | list of the argument and each value |.
func (c *condition) pack() string {
	bits := packFlags(c.isNegated, c.hasWildcards, c.ignoresCase, c.isNullCheck, c.isOptional, c.isForAll, c.isForAny)
	return string([]byte{byte(c.valueType), byte(c.accepted), byte(c.key), bits}) + string(newList(c.argument)+c.values)
}

func (c *condition) unpack(packed string) {
	bits := flags(packed[3])
	c.valueType, c.accepted, c.key, c.values = valueType(packed[0]), ordering(packed[1]), Key(packed[2]), list(packed[4:])
	c.isNegated, c.hasWildcards, c.ignoresCase, c.isNullCheck = bits.removeFirst(), bits.removeFirst(), bits.removeFirst(), bits.removeFirst()
	c.isOptional, c.isForAll, c.isForAny = bits.removeFirst(), bits.removeFirst(), bits.removeFirst()
	c.argument = c.values.removeFirst()
}

func (s *statement) hasCondition(isSelected func(condition) bool) bool {
	return s.conditions.containsAny(func(packed string) bool {
		var c condition
		c.unpack(packed)
		return isSelected(c)
	})
}

func (n PrincipalName) pack() string { return string(newList(n.KeyID, n.RoleName, n.SessionName)) }

func unpackPrincipalName(packed string) PrincipalName {
	fields := list(packed)
	return PrincipalName{fields.removeFirst(), fields.removeFirst(), fields.removeFirst()}
}

func packNumber(number float64) string {
	return string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(number)))
}

func unpackNumber(packed string) float64 {
	return math.Float64frombits(binary.LittleEndian.Uint64([]byte(packed)))
}

func packNetwork(network netip.Prefix) string {
	return string(append(network.Addr().AsSlice(), byte(network.Bits())))
}

func unpackNetwork(packed string) netip.Prefix {
	address, _ := netip.AddrFromSlice([]byte(packed[:len(packed)-1]))
	return netip.PrefixFrom(address, int(packed[len(packed)-1]))
}
