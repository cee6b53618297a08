package replication

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func FuzzDecodeMessages(f *testing.F) {
	f.Add((&message{bucket: 1, key: "key", payload: []byte("payload"), body: []byte("body")}).appendTo(nil))
	f.Add(messageResult{err: catalog.ErrAnchorMissing}.appendTo(messageResult{count: 2}.appendTo(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if results, err := decodeResults(data, 2); err == nil {
			require.Len(t, results, 2)
		}
		messages, err := decodeMessages(data)
		if err != nil {
			return
		}
		var encoded []byte
		for _, m := range messages {
			encoded = m.appendTo(encoded)
		}
		decoded, err := decodeMessages(encoded)
		require.NoError(t, err)
		require.Equal(t, messages, decoded)
	})
}

func TestDeletesThatExceedALogEntryAreHalved(t *testing.T) {
	ids, applied := strings.Split("abcdefg", ""), []string(nil)
	require.NoError(t, applyInHalves(ids, func(part []string) error {
		if len(part) > 2 {
			return fmt.Errorf("set 1: %w", replica.ErrTooLarge)
		}
		applied = append(applied, part...)
		return nil
	}))
	require.Equal(t, ids, applied)
	require.ErrorIs(t, applyInHalves(ids, func([]string) error { return replica.ErrTooLarge }), replica.ErrTooLarge)
}

func TestKeyOfTheOtherSiteFailsASyncOnceRevocationsMayBeForgotten(t *testing.T) {
	for revokedCount, expected := range map[int]SyncAction{9_999: SyncKept, 10_000: SyncFailed} {
		sender := &settingsSender{actions: map[string]SyncAction{}, current: settingstest.Build(func(change *settings.Change) {
			for index := range revokedCount {
				change.RevokeKeyUnchecked(fmt.Sprint("revoked-", index))
			}
		})}
		sender.addItem(SyncItem{Subject: formatKeySubject("old"), Action: SyncKept})
		sender.addItem(SyncItem{Subject: formatRoleSubject("own"), Action: SyncKept})
		require.Equal(t, map[string]SyncAction{"key old": expected, "role own": SyncKept}, sender.actions)
	}
}
