// Package browser_test drives the web console in headless Chromium. Its tests are
// skipped unless chromedriver is on PATH.
package browser_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/wait/waittest"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
)

var screenshotDirectory = flag.String("screenshots", "", "directory in which to save screenshots")

func TestMain(m *testing.M) { harness.RunMain(m) }

// browser is one WebDriver session.
type browser struct {
	t   *testing.T
	url string
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromedriver")
	if err != nil {
		t.Skip("chromedriver is not installed")
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "chromedriver.log"))
	require.NoError(t, err)
	// With --port=0, chromedriver takes a free IPv6 port and exits if that port is in use for IPv4.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	driver := exec.Command(path, "--port="+strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	driver.Stdout, driver.Stderr = output, output
	require.NoError(t, driver.Start())
	t.Cleanup(func() { _, _, _ = driver.Process.Kill(), driver.Wait(), output.Close() })
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		content, _ := os.ReadFile(output.Name())
		assert.Contains(collect, string(content), "started successfully")
	}, waitTimeout, pollInterval)

	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--hide-scrollbars",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--window-size=1280,1200",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	b := &browser{t: t, url: "http://" + listener.Addr().String() + "/session"}
	var session struct{ SessionID string }
	b.sendCommand(http.MethodPost, "", object{"capabilities": object{"alwaysMatch": object{"acceptInsecureCerts": true, "goog:chromeOptions": object{"args": arguments}}}}, &session)
	b.url += "/" + session.SessionID
	t.Cleanup(func() { b.sendCommand(http.MethodDelete, "", object{}, nil) })
	return b
}

type object = map[string]any

func (b *browser) sendCommand(method, path string, parameters object, result any) {
	body, err := json.Marshal(parameters)
	require.NoError(b.t, err)
	request, err := http.NewRequest(method, b.url+path, bytes.NewReader(body))
	require.NoError(b.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	var reply struct{ Value json.RawMessage }
	require.NoError(b.t, json.NewDecoder(response.Body).Decode(&reply))
	require.NoError(b.t, response.Body.Close())
	require.Equal(b.t, http.StatusOK, response.StatusCode, string(reply.Value))
	require.NoError(b.t, json.Unmarshal(reply.Value, &result))
}

func (b *browser) openURL(url string) {
	b.sendCommand(http.MethodPost, "/url", object{"url": url}, nil)
}

func (b *browser) runScript(script string, arguments ...any) (result any) {
	b.sendCommand(http.MethodPost, "/execute/sync", object{"script": script, "args": append([]any{}, arguments...)}, &result)
	return result
}

func (b *browser) typeText(selector, text string) {
	var reference map[string]string
	b.sendCommand(http.MethodPost, "/element", object{"using": "css selector", "value": selector}, &reference)
	for _, id := range reference {
		b.sendCommand(http.MethodPost, "/element/"+id+"/clear", object{}, nil)
		b.sendCommand(http.MethodPost, "/element/"+id+"/value", object{"text": text}, nil)
	}
}

// clickElement finds and clicks in one step, because a poll may replace the element.
func (b *browser) clickElement(selector string) {
	b.runScript("document.querySelector(arguments[0]).click()", selector)
}

// pressKeys sends WebDriver key codes to the focused element.
func (b *browser) pressKeys(keys ...string) {
	var actions []object
	for _, key := range keys {
		actions = append(actions, object{"type": "keyDown", "value": key}, object{"type": "keyUp", "value": key})
	}
	b.sendCommand(http.MethodPost, "/actions", object{"actions": []object{{"type": "key", "id": "keyboard", "actions": actions}}}, nil)
}

func (b *browser) sendDevToolsCommand(name string, parameters object) {
	b.sendCommand(http.MethodPost, "/goog/cdp/execute", object{"cmd": name, "params": parameters}, nil)
}

func (b *browser) countElements(selector string) int {
	return int(b.runScript("return document.querySelectorAll(arguments[0]).length", selector).(float64))
}

func (b *browser) readText(selector string) string {
	return b.runScript("return document.querySelector(arguments[0]).innerText", selector).(string)
}

func (b *browser) waitUntil(description string, condition func() bool) {
	b.t.Helper()
	waittest.WaitUntil(b.t, waitTimeout, pollInterval, description, func() error {
		if condition() {
			return nil
		}
		return fmt.Errorf("the page shows:\n%s", b.readText("body"))
	})
}

func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	b.waitUntil(selector+" matches "+pattern, func() bool { return regexp.MustCompile(pattern).MatchString(b.readText(selector)) })
}

func (b *browser) saveScreenshot(name string) {
	if *screenshotDirectory == "" {
		return
	}
	var screenshot struct{ Data []byte }
	clip := object{"x": 0, "y": 0, "width": b.runScript("return innerWidth"), "height": b.runScript("return document.body.offsetHeight"), "scale": 1}
	b.sendCommand(http.MethodPost, "/goog/cdp/execute", object{"cmd": "Page.captureScreenshot", "params": object{"captureBeyondViewport": true, "clip": clip}}, &screenshot)
	require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), screenshot.Data, 0o644))
}
