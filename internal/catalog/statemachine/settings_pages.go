package statemachine

import (
	"bytes"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/settings"
)

// A set stores the pages of one transfer of settings. Only the last one changes the settings, so no request sees a part of them.
//
//	key    prefixSettingsPage index(8)
//	value  the payload of its entry
const prefixSettingsPage = 0x5a

// transferIDBytes begin the payload of a page.
const transferIDBytes = 8

type settingsPageCommand struct {
	catalog.SettingsPage
	payload []byte
}

func decodeSettingsPage(payload []byte) (settingsPageCommand, error) {
	page, err := catalog.DecodeSettingsPage(payload)
	return settingsPageCommand{page, payload}, err
}

// applySettingsPage fails with settings.ErrOtherBase unless the page begins a transfer, or follows a stored page of its own.
func applySettingsPage(a *applyContext, page settingsPageCommand) ([]byte, error) {
	switch {
	case page.Delta.Target.Revision <= a.state.settings.Revision:
		return nil, nil
	case page.Index == 0:
		a.dropSettingsPages()
	case !bytes.HasPrefix(a.get(encodeNumberedKey(prefixSettingsPage, page.Index-1)), page.payload[:transferIDBytes]):
		return nil, fmt.Errorf("%w: set %d lacks page %d of the transfer", settings.ErrOtherBase, a.store.set, page.Index-1)
	}
	if !page.IsLast {
		a.set(encodeNumberedKey(prefixSettingsPage, page.Index), page.payload)
		return nil, nil
	}
	var pages []*settings.Delta
	a.scan([]byte{prefixSettingsPage}, encodeNumberedKey(prefixSettingsPage, page.Index), func(_, value []byte) bool {
		stored, err := catalog.DecodeSettingsPage(value)
		a.check(err)
		pages = append(pages, stored.Delta)
		return a.err == nil
	})
	if a.err == nil && uint64(len(pages)) != page.Index {
		a.check(fmt.Errorf("set %d stores %d pages of the settings before page %d", a.store.set, len(pages), page.Index))
	}
	if a.err != nil {
		return nil, a.err
	}
	a.dropSettingsPages()
	delta, err := settings.JoinPages(append(pages, page.Delta))
	if err != nil {
		return nil, err
	}
	return applySettingsDelta(a, delta)
}

func (a *applyContext) dropSettingsPages() {
	if a.get(encodeNumberedKey(prefixSettingsPage, 0)) != nil {
		a.deleteRange([]byte{prefixSettingsPage}, []byte{prefixSettingsPage + 1})
	}
}
