package target

import (
	"bufio"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// SumMetrics returns each metric's sum over all labels and all nodes that answer.
func (p *Poolstore) SumMetrics() map[string]float64 { return p.SumNodeMetrics(p.GetNodes()...) }

// SumNodeMetrics is SumMetrics for the given nodes.
func (p *Poolstore) SumNodeMetrics(nodes ...Node) map[string]float64 {
	sums, credentials := map[string]float64{}, p.GetCredentials()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			client := http.Client{
				Timeout:   10 * time.Second,
				Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true},
			}
			location := url.URL{
				Scheme: "http",
				User:   url.UserPassword(credentials.AccessKey, credentials.SecretKey),
				Host:   node.Endpoint,
				Path:   "/_poolstore/metrics",
			}
			response, err := client.Get(location.String())
			if err != nil {
				return
			}
			defer func() { _ = response.Body.Close() }()
			mutex.Lock()
			defer mutex.Unlock()
			for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
				line := scanner.Text()
				value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
				if end := strings.IndexAny(line, "{ "); err == nil && end > 0 {
					sums[line[:end]] += value
				}
			}
		})
	}
	group.Wait()
	return sums
}
