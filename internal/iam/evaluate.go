package iam

// anonymousName is the aws:userid and aws:PrincipalAccount of an unsigned request.
const anonymousName = "anonymous"

// Principal is the sender of a request, as a policy sees it. The zero value is anonymous.
type Principal struct {
	KeyID string // of a request that is signed with an access key
	// The remaining fields are those of a role's session.
	RoleName, RoleID, SessionName string
	Subject                       string // from an OIDC token
}

// IsAnonymous reports whether the request is unsigned.
func (p *Principal) IsAnonymous() bool { return p.KeyID == "" && p.RoleName == "" }

// FormatARN returns the ARN of a key or a session, or "anonymous".
func (p *Principal) FormatARN() string {
	switch {
	case p.KeyID != "":
		return UserARNPrefix + p.KeyID
	case p.RoleName != "":
		return SessionARNPrefix + p.RoleName + "/" + p.SessionName
	}
	return anonymousName
}

// FormatUserID returns the value of aws:userid.
func (p *Principal) FormatUserID() string {
	return p.selectText(anonymousName, p.KeyID, p.RoleID+":"+p.SessionName)
}

func (p *Principal) selectText(ofAnonymous, ofKey, ofSession string) string {
	switch {
	case p.KeyID != "":
		return ofKey
	case p.RoleName != "":
		return ofSession
	}
	return ofAnonymous
}

// getValue returns "" for an absent key.
func (p *Principal) getValue(key Key) string {
	switch key {
	case KeyUserName:
		return p.KeyID
	case KeyUserID:
		return p.FormatUserID()
	case KeyPrincipalARN:
		return p.selectText("", UserARNPrefix+p.KeyID, RoleARNPrefix+p.RoleName)
	case KeyPrincipalAccount:
		return p.selectText(anonymousName, AccountID, AccountID)
	case KeyPrincipalType:
		return p.selectText("Anonymous", "User", "AssumedRole")
	case KeyPrincipalIsService, KeyViaService:
		return p.selectText("", "false", "false")
	case KeySubject:
		return p.Subject
	}
	return AccountID // of the resource
}

// Request is what a policy is evaluated for.
type Request struct {
	Principal Principal
	Action    Action
	Resource  string // an ARN
	Context   Context
	// IsForAnyObject asks whether some object could be allowed. Each Allow of the action and principal is then undetermined.
	IsForAnyObject bool
	// IgnoresPublic leaves out the statements that make a bucket's policy public.
	IgnoresPublic bool
	// IgnoresAllows leaves out every Allow, for a request that is allowed already.
	IgnoresAllows bool
}

// Match says whether any statement with one effect applies.
type Match uint8

// The matches are ordered, so that max is their disjunction and min their conjunction.
const (
	NoMatch Match = iota
	Undetermined
	Matched
)

// Result is the outcome of one policy.
type Result struct {
	Allow, Deny Match
	// DenyingStatement is the Sid, or else the number from 1, of the statement that made Deny Matched.
	DenyingStatement string
}

// Evaluate returns which statements apply to request. A nil Policy has none.
func (p *Policy) Evaluate(request *Request) (result Result) {
	if p == nil {
		return result
	}
	var s statement
	for rest := p.statements; rest != ""; {
		switch s.unpack(rest.removeFirst()); {
		case !s.actions.contains(request.Action):
		case s.isDeny:
			if result.Deny = max(result.Deny, s.match(request)); result.Deny == Matched {
				return Result{Deny: Matched, DenyingStatement: s.name}
			}
		case result.Allow != Matched && !request.IgnoresAllows && (!s.isPublic || !request.IgnoresPublic):
			result.Allow = max(result.Allow, s.match(request))
		}
	}
	return result
}

func (s *statement) match(request *Request) Match {
	switch {
	case s.principals.isPresent && !s.principals.matches(&request.Principal, s.isDeny):
		return NoMatch
	case request.IsForAnyObject:
		return Undetermined
	}
	// The part that usually fails comes first: a Deny's conditions, and an Allow's resources.
	if s.isDeny {
		if match := s.matchConditions(request); match != NoMatch && s.matchesResource(request) {
			return match
		}
	} else if s.matchesResource(request) {
		return s.matchConditions(request)
	}
	return NoMatch
}

func (s *statement) matchesResource(request *Request) bool {
	return matchesAnyPattern(s.resources, &request.Principal, request.Resource) != s.negatesResources
}

func (s *statement) matchConditions(request *Request) Match {
	match := Matched
	var c condition
	for rest := s.conditions; rest != ""; {
		c.unpack(rest.removeFirst())
		if value := request.getValue(c.key, c.argument); value.IsUnknown {
			match = Undetermined
		} else if !c.holds(&value, &request.Principal, s.isDeny) {
			return NoMatch
		}
	}
	return match
}

func (r *Request) getValue(key Key, argument string) Value {
	switch {
	case key <= KeySubject:
		return NewValue(r.Principal.getValue(key))
	case key == KeyExistingTag && !r.Action.HasExistingTags():
		return Value{}
	}
	return r.Context.GetConditionValue(key, argument)
}

// principalSet is a Principal or NotPrincipal element.
type principalSet struct {
	isPresent                          bool // false in the policy of a key, a role or a session
	isNegated, hasEveryone, hasAccount bool
	names                              list // of PrincipalName
}

// PrincipalName is a key, a role or one session of a role that a policy names.
type PrincipalName struct{ KeyID, RoleName, SessionName string }

// matches follows AWS for the account: a Deny applies to all its keys and roles, and an Allow leaves the
// decision to their own policies. In a NotPrincipal it exempts nobody, since there is no root user.
func (s *principalSet) matches(principal *Principal, isDeny bool) bool {
	isNamed := s.hasEveryone || s.hasAccount && isDeny && !s.isNegated && !principal.IsAnonymous() ||
		s.names.containsAny(func(packed string) bool {
			name := unpackPrincipalName(packed)
			return name.KeyID == principal.KeyID && name.RoleName == principal.RoleName &&
				(name.SessionName == "" || name.SessionName == principal.SessionName)
		})
	return isNamed != s.isNegated
}
