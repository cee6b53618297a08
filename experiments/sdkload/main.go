// Command sdkload starts a pool of 6 nodes, and sends it 80% PUTs and 20% GETs with the AWS SDK in an open loop.
// It prints the servers' CPU time for each request, and the latency.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/procfs"

	"encoding/json"
)

type cluster struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Nodes     []struct {
		PID      int
		Endpoint string
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *cluster) readCPUSeconds() (seconds float64) {
	for _, node := range c.Nodes {
		seconds += must(must(procfs.NewProc(node.PID)).Stat()).CPUTime()
	}
	return seconds
}

func main() {
	binary, port := flag.String("binary", "bin/poolstore", ""), flag.String("base-port", "16000", "")
	rate, size, duration := flag.Float64("rate", 3000, ""), flag.Int("size", 1024, ""), flag.Duration("duration", 5*time.Second, "")
	flag.Parse()
	directory := must(os.MkdirTemp("", "sdkload"))
	defer os.RemoveAll(directory)
	defer exec.Command(*binary, "dev", "down", "--dir", directory).Run()
	must(exec.Command(*binary, "dev", "up", "--pools", "1", "--dir", directory, "--base-port", *port).Output())
	var c cluster
	must(0, json.Unmarshal(must(os.ReadFile(directory+"/cluster.json")), &c))
	var clients []*s3.Client
	for _, node := range c.Nodes {
		clients = append(clients, s3.New(s3.Options{
			Region: "us-east-1", BaseEndpoint: aws.String("http://" + node.Endpoint), UsePathStyle: true,
			Credentials:                credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""),
			HTTPClient:                 &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000, ExpectContinueTimeout: time.Second}},
			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		}))
	}
	ctx, bucket, body := context.Background(), aws.String("bucket"), make([]byte, *size)
	must(clients[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	runLoad := func(duration time.Duration, readKeyCount int) []time.Duration {
		latencies, start := make([]time.Duration, int(*rate*duration.Seconds())), time.Now()
		var group sync.WaitGroup
		for index := range latencies {
			due := start.Add(time.Duration(float64(index) / *rate * 1e9))
			time.Sleep(time.Until(due))
			group.Go(func() {
				client := clients[index%len(clients)]
				if readKeyCount > 0 && index%5 == 0 {
					response := must(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: aws.String(fmt.Sprint(0, index%readKeyCount))}))
					must(io.Copy(io.Discard, response.Body))
					must(0, response.Body.Close())
				} else {
					must(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: aws.String(fmt.Sprint(readKeyCount, index)), Body: bytes.NewReader(body)}))
				}
				latencies[index] = time.Since(due)
			})
		}
		group.Wait()
		slices.Sort(latencies)
		return latencies
	}
	keyCount := len(runLoad(3*time.Second, 0)) // the governor adapts meanwhile
	before := c.readCPUSeconds()
	latencies := runLoad(*duration, keyCount)
	count := len(latencies)
	fmt.Printf("%s %.0fus %.1f/%.1fms\n", flag.Arg(0), (c.readCPUSeconds()-before)*1e6/float64(count),
		latencies[count/2].Seconds()*1e3, latencies[count*99/100].Seconds()*1e3)
}
