package admin

import (
	"context"
	"encoding/json"
	"time"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/sts"
)

const (
	routeRoles     = "roles"
	routeProviders = "oidc-providers"
)

// RoleInfo describes a role without its secrets.
type RoleInfo struct {
	Name              string            `json:"name"`
	ARN               string            `json:"arn"`
	Provider          string            `json:"oidc_provider,omitempty"`
	Claims            map[string]string `json:"claims,omitempty"`
	MaxSessionSeconds int64             `json:"max_session_seconds"`
	CreationTime      time.Time         `json:"creation_time"`
	Policy            json.RawMessage   `json:"policy"`
}

// ProviderInfo describes an OIDC provider.
type ProviderInfo struct {
	Name     string `json:"name"`
	Issuer   string `json:"issuer"`
	ClientID string `json:"client_id"`
}

// ListRoles returns the roles in the order of their names.
func (c *Client) ListRoles(ctx context.Context) ([]RoleInfo, error) {
	return queryRoute[[]RoleInfo](ctx, c, routeRoles, struct{}{})
}

// ListProviders returns the OIDC providers in the order of their names.
func (c *Client) ListProviders(ctx context.Context) ([]ProviderInfo, error) {
	return queryRoute[[]ProviderInfo](ctx, c, routeProviders, struct{}{})
}

func (h *Handler) listRoles(ctx context.Context, _ struct{}) ([]RoleInfo, error) {
	infos := []RoleInfo{}
	for name, role := range settings.Roles.List(h.config.Agent.GetSettings()) {
		infos = append(infos, RoleInfo{name, iam.RoleARNPrefix + name, role.Provider, role.Claims, role.MaxSessionSeconds,
			role.CreationTime, json.RawMessage(role.Policy.GetText())})
	}
	return infos, h.checkNoChangePending(ctx, settings.RemoveRoleCommand)
}

func (h *Handler) listProviders(ctx context.Context, _ struct{}) ([]ProviderInfo, error) {
	infos := []ProviderInfo{}
	for name, provider := range settings.Providers.List(h.config.Agent.GetSettings()) {
		infos = append(infos, ProviderInfo{name, provider.Issuer, provider.ClientID})
	}
	return infos, h.checkNoChangePending(ctx, settings.RemoveProviderCommand)
}

// checkProvider reads the discovery document of the provider that request adds.
func checkProvider(request control.Request) error {
	command, err := settings.DecodeCommand(settings.AddProviderCommand, request.Arguments)
	if err != nil {
		return err
	}
	return sts.CheckProvider(command.(*settings.AddProvider).ProviderSpec)
}
