// Package explorer searches all reachable states of a small protocol model.
package explorer

import "slices"

// Model is a transition system with a safety property.
type Model[State comparable] interface {
	// VisitSuccessors calls visit for every action that is enabled in state.
	VisitSuccessors(state State, visit func(action string, next State))
	// FindViolation describes the property that state violates, or returns the empty string.
	FindViolation(state State) string
}

// Result is the outcome of a search.
type Result struct {
	StateCount int
	Violation  string   // empty if every reachable state is safe
	Trace      []string // a shortest sequence of actions that leads to the violation
}

// Explore searches breadth-first, and stops at the first violation.
func Explore[State comparable](model Model[State], initial State) Result {
	type step struct {
		state       State
		parentIndex int32
		action      string
	}
	steps, seen := []step{{state: initial}}, map[State]struct{}{initial: {}}
	for index := int32(0); int(index) < len(steps); index++ {
		if violation := model.FindViolation(steps[index].state); violation != "" {
			result := Result{StateCount: len(steps), Violation: violation}
			for i := index; i != 0; i = steps[i].parentIndex {
				result.Trace = append(result.Trace, steps[i].action)
			}
			slices.Reverse(result.Trace)
			return result
		}
		model.VisitSuccessors(steps[index].state, func(action string, next State) {
			if _, exists := seen[next]; !exists {
				seen[next] = struct{}{}
				steps = append(steps, step{next, index, action})
			}
		})
	}
	return Result{StateCount: len(steps)}
}

// Try visits the state that change makes of a copy of the current one, if the action is enabled.
type Try[State any] func(action string, isEnabled bool, change func(next *State))

// NewTry returns the Try of one call of Model.VisitSuccessors.
func NewTry[State any](state State, visit func(action string, next State)) Try[State] {
	return func(action string, isEnabled bool, change func(*State)) {
		if isEnabled {
			next := state
			change(&next)
			visit(action, next)
		}
	}
}

// TryFunc visits the state that change makes of the current one, if the action is enabled.
type TryFunc[State any] func(action string, isEnabled bool, change func(*State))

// NewTryFunc returns the TryFunc with which a model's VisitSuccessors calls visit.
func NewTryFunc[State any](current State, visit func(action string, next State)) TryFunc[State] {
	return func(action string, isEnabled bool, change func(*State)) {
		if isEnabled {
			next := current
			change(&next)
			visit(action, next)
		}
	}
}
