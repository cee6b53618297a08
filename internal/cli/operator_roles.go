package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

func newRoleCommand() *cobra.Command {
	return newParentCommand("role", "Manage the roles whose temporary credentials STS issues",
		newRoleSpecCommand("create NAME", "Create a role", "Role {subject} has the ARN "+iam.RoleARNPrefix+"{subject}.",
			func(spec settings.RoleSpec) settings.Command { return settings.CreateRole{RoleSpec: spec} }),
		newRoleSpecCommand("update NAME", "Replace all settings of a role; its sessions continue under the new policy", "Updated role {subject}.",
			func(spec settings.RoleSpec) settings.Command { return settings.UpdateRole{RoleSpec: spec} }),
		newOperatorCommand("list", "List the roles; with --json, also their policies", listRoles),
		newRoleRotateCommand(),
		newOperatorCommand("remove NAME", "Remove a role, and end its sessions on every node", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.RemoveRole{Name: s.getRoleArgument()}, "Removed role {subject}.")
		}))
}

// getRoleArgument accepts the first argument also as an ARN.
func (s *operatorSession) getRoleArgument() string {
	return strings.TrimPrefix(s.getArgument(0), iam.RoleARNPrefix)
}

// roleOptions holds the flags of `poolstore role create` and `role update`.
type roleOptions struct {
	policyFile, provider string
	claims               []string
	maxSession           time.Duration
}

func newRoleSpecCommand(usage, summary, message string, buildCommand func(settings.RoleSpec) settings.Command) *cobra.Command {
	var options roleOptions
	command := newOperatorCommand(usage, summary, func(s *operatorSession) error {
		spec, err := options.buildSpec(s.getRoleArgument())
		if err != nil {
			return operatorUsageError{err}
		}
		return s.executeSettingsCommand(buildCommand(spec), message)
	})
	flags := command.Flags()
	flags.StringVar(&options.policyFile, "policy", "", "`file` with the role's policy, in the language of AWS (required)")
	flags.StringVar(&options.provider, "oidc-provider", "", "`name` of the provider whose tokens may assume the role (default: access keys may)")
	flags.StringArrayVar(&options.claims, "claim", nil, "`NAME=VALUE` that a token must have; may be repeated, and all must hold")
	flags.DurationVar(&options.maxSession, "max-session", settings.MaxSessionDuration, "longest `duration` of a session, from 15m to 12h")
	return command
}

func (o *roleOptions) buildSpec(name string) (spec settings.RoleSpec, err error) {
	spec = settings.RoleSpec{Name: name, Provider: strings.TrimSpace(o.provider), Claims: map[string]string{}, MaxSessionSeconds: int64(o.maxSession.Seconds())}
	for _, text := range o.claims {
		claim, value, hasValue := strings.Cut(text, "=")
		if claim = strings.TrimSpace(claim); !hasValue || spec.Claims[claim] != "" {
			return spec, fmt.Errorf("--claim %q must be NAME=VALUE, with each name once; create a role for each alternative", text)
		}
		spec.Claims[claim] = strings.TrimSpace(value)
	}
	if o.policyFile == "" {
		return spec, errors.New("--policy FILE is required")
	}
	spec.Policy, err = readPolicyFile(o.policyFile)
	return spec, err
}

func listRoles(s *operatorSession) error {
	roles, err := s.client.ListRoles(s.ctx)
	if err != nil {
		return err
	}
	return s.printResult(roles, func() {
		printTable(s.printer, "ROLE\tASSUMED BY\tCLAIMS\tLONGEST SESSION\tARN", roles, func(role admin.RoleInfo) []any {
			var claims []string
			for _, name := range slices.Sorted(maps.Keys(role.Claims)) {
				claims = append(claims, name+"="+role.Claims[name])
			}
			return []any{role.Name, cmp.Or(role.Provider, "(access keys)"), cmp.Or(formatPrefixes(claims), "-"),
				time.Duration(role.MaxSessionSeconds) * time.Second, role.ARN}
		})
	})
}

func newRoleRotateCommand() *cobra.Command {
	var keepsSessions bool
	command := newOperatorCommand("rotate NAME", "Replace the secret that seals a role's tokens, and end its sessions", func(s *operatorSession) error {
		message := "Role {subject} has a new sealing secret, and its sessions have ended."
		if keepsSessions {
			message = "Role {subject} has a new sealing secret. The previous one is accepted until the next rotation."
		}
		return s.executeSettingsCommand(settings.RotateRole{Name: s.getRoleArgument(), KeepsSessions: keepsSessions}, message)
	})
	command.Flags().BoolVar(&keepsSessions, "keep-sessions", false, "accept the previous secret until the next rotation")
	return command
}

func newOIDCCommand() *cobra.Command {
	return newParentCommand("oidc", "Manage the OpenID Connect providers whose users may assume roles", newOIDCAddCommand(),
		newOperatorCommand("list", "List the providers", listProviders),
		newOperatorCommand("remove NAME", "Remove a provider, and end its users' sessions on every node", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.RemoveProvider{Name: s.getArgument(0)}, "Removed the OIDC provider {subject}.")
		}))
}

func newOIDCAddCommand() *cobra.Command {
	var issuer, clientID, caFile string
	command := newOperatorCommand("add NAME", "Read a provider's discovery document, and add it", func(s *operatorSession) error {
		spec := settings.ProviderSpec{Name: s.getArgument(0), ClientID: strings.TrimSpace(clientID),
			Issuer: strings.TrimSuffix(strings.TrimSpace(issuer), "/.well-known/openid-configuration")}
		if caFile != "" {
			content, err := os.ReadFile(caFile)
			if spec.CACertificates = string(content); len(content) == 0 {
				return operatorUsageError{fmt.Errorf("--remote-ca-file: %w", cmp.Or(err, errors.New("the file is empty")))}
			}
		}
		if err := spec.Validate(); err != nil {
			return operatorUsageError{err}
		}
		return s.executeSettingsCommand(settings.AddProvider{ProviderSpec: spec}, "Added the OIDC provider {subject}.")
	})
	flags := command.Flags()
	flags.StringVar(&issuer, "issuer", "", "`URL` of the provider, exactly as in its tokens' claim iss (required)")
	flags.StringVar(&clientID, "client-id", "", "`ID` that a token's claim aud must include (required)")
	flags.StringVar(&caFile, "remote-ca-file", "", "PEM `file` with the certificates to trust instead of the system's")
	return command
}

func listProviders(s *operatorSession) error {
	providers, err := s.client.ListProviders(s.ctx)
	if err != nil {
		return err
	}
	return s.printResult(providers, func() {
		printTable(s.printer, "PROVIDER\tISSUER\tCLIENT ID", providers, func(provider admin.ProviderInfo) []any {
			return []any{provider.Name, provider.Issuer, provider.ClientID}
		})
	})
}
