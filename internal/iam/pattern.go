package iam

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// pattern is literal UTF-8 text with marker bytes, which UTF-8 never contains.
// So a literal asterisk, or one in a variable's value, is not a wildcard.
type pattern string

const (
	anyTextMarker      = "\xff"
	anyCharacterMarker = "\xfe"
	// variableMarker is followed by one byte with a Key.
	variableMarker = "\xfd"
)

var wildcardReplacer = strings.NewReplacer("*", anyTextMarker, "?", anyCharacterMarker)

func compileWildcards(text string) pattern { return pattern(wildcardReplacer.Replace(text)) }

// patternSyntax says which characters of a text are special.
type patternSyntax struct{ hasWildcards, hasVariables bool }

func (s patternSyntax) compilePattern(text string) (compiled pattern, err error) {
	for {
		literal, rest, hasVariable := text, "", false
		if s.hasVariables {
			literal, rest, hasVariable = strings.Cut(text, "${")
		}
		if s.hasWildcards {
			literal = string(compileWildcards(literal))
		}
		if compiled += pattern(literal); !hasVariable {
			return compiled, nil
		}
		name, rest, isClosed := strings.Cut(rest, "}")
		switch key := keysByName[strings.ToLower(name)]; {
		case isClosed && (name == "*" || name == "?" || name == "$"):
			compiled += pattern(name)
		case isClosed && (key == KeyUserName || key == KeyUserID || key == KeySubject):
			compiled += variableMarker + pattern([]byte{byte(key)})
		default:
			return "", fmt.Errorf("variable ${%.100s} is not implemented; use ${%s}, ${%s} or ${%s}", name, KeyUserName, KeyUserID, KeySubject)
		}
		text = rest
	}
}

// expandVariables fails if a variable has no value. The pattern then matches nothing.
func (p pattern) expandVariables(principal *Principal) (expanded pattern, ok bool) {
	for rest := string(p); ; {
		literal, variable, hasVariable := strings.Cut(rest, variableMarker)
		if !hasVariable {
			return expanded + pattern(literal), true
		}
		value := principal.getValue(Key(variable[0]))
		if value == "" || !utf8.ValidString(value) {
			return "", false
		}
		expanded, rest = expanded+pattern(literal)+pattern(value), variable[1:]
	}
}

// getLiteralPrefix returns the text before the first wildcard or variable, and whether that is all of p.
func (p pattern) getLiteralPrefix() (prefix string, isWhole bool) {
	for index := range len(p) {
		if p[index] >= variableMarker[0] {
			return string(p[:index]), false
		}
	}
	return string(p), true
}

// matches needs a pattern without variables. It backtracks only to the last wildcard, so its time is at most quadratic.
func (p pattern) matches(text string) bool {
	patternIndex, textIndex := 0, 0
	resumePatternIndex, resumeTextIndex := -1, 0
	for textIndex < len(text) {
		switch hasMore := patternIndex < len(p); {
		case hasMore && p[patternIndex] == anyTextMarker[0]:
			if patternIndex++; patternIndex == len(p) {
				return true
			}
			resumePatternIndex, resumeTextIndex = patternIndex, textIndex
		case hasMore && p[patternIndex] == anyCharacterMarker[0]:
			_, size := utf8.DecodeRuneInString(text[textIndex:])
			patternIndex, textIndex = patternIndex+1, textIndex+size
		case hasMore && p[patternIndex] == text[textIndex]:
			patternIndex, textIndex = patternIndex+1, textIndex+1
		case resumePatternIndex < 0:
			return false
		default:
			_, size := utf8.DecodeRuneInString(text[resumeTextIndex:])
			resumeTextIndex += size
			patternIndex, textIndex = resumePatternIndex, resumeTextIndex
		}
	}
	return strings.Count(string(p[patternIndex:]), anyTextMarker) == len(p)-patternIndex
}

func matchesAnyPattern(patterns list, principal *Principal, text string) bool {
	for patterns != "" {
		if expanded, ok := pattern(patterns.removeFirst()).expandVariables(principal); ok && expanded.matches(text) {
			return true
		}
	}
	return false
}
