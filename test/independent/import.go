package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	keysFileName = "hidden-keys.csv"
	// The runbook expects two passes after the source's writes have stopped. Faults can prevent some from starting.
	maxFrozenPassCount = 30
)

// connectToSource returns a client of the imported store. The CLI reads the same variables.
func connectToSource(o options) (*client, error) {
	accessKey, secretKey := os.Getenv("POOLSTORE_SOURCE_ACCESS_KEY"), os.Getenv("POOLSTORE_SOURCE_SECRET_KEY")
	if o.sourceEndpoint == "" || accessKey == "" || secretKey == "" {
		return nil, errors.New("--source, POOLSTORE_SOURCE_ACCESS_KEY and POOLSTORE_SOURCE_SECRET_KEY are required")
	}
	return newClient([]string{o.sourceEndpoint}, accessKey, secretKey, nil), nil
}

// runFill writes the buckets that runImport imports.
func runFill(o options) error {
	source, err := connectToSource(o)
	if err != nil {
		return err
	}
	return importSource{source, o.changeCount / 4}.fill(o.changeCount, filepath.Join(o.outputDirectory, keysFileName))
}

// runImport follows the runbook for every bucket of runFill. Clients change the source until the file end-import exists.
func runImport(o options, c *client) error {
	source, err := connectToSource(o)
	if err != nil {
		return err
	}
	var changeErr error
	stopChanges := startTask(func(ctx context.Context) { changeErr = importSource{source, o.changeCount / 4}.changeContinuously(ctx) })
	cli := operator{o.executable, c}
	runPass := func(bucket, manifestPath string) {
		line := fmt.Sprintf("import start %s --wait --connections 48 --url %s", bucket, o.sourceEndpoint)
		if manifestPath != "" {
			line += " --manifest " + manifestPath
		} else if bucket == hiddenImport {
			line += " --keys-file " + filepath.Join(o.outputDirectory, keysFileName)
		}
		log.Printf("%s: %.1500s", bucket, cli.runCommand(line).Output)
	}
	_ = forEachImport(func(bucket string) error { // a pass may fail while nodes do
		for ; !fileExists(filepath.Join(o.outputDirectory, "end-import")); time.Sleep(time.Second) {
			runPass(bucket, "")
		}
		return nil
	})
	stopChanges()
	log.Print("the source is frozen")
	return errors.Join(changeErr, forEachImport(func(bucket string) error {
		manifestPath := ""
		if len(o.sourceDrives) > 0 {
			manifestPath = filepath.Join(o.outputDirectory, bucket+".manifest")
			line := fmt.Sprintf("import scan-minio %s --bucket %s --output %s", strings.Join(o.sourceDrives, " "), bucket, manifestPath)
			if result := cli.runCommand(line); result.ExitCode != 0 {
				return fmt.Errorf("`%s` has failed: %s", line, result.Output)
			}
		}
		for range maxFrozenPassCount { // a finish that is accepted too early shows in the comparison
			if runPass(bucket, manifestPath); cli.runCommand("import finish "+bucket).ExitCode == 0 {
				return nil
			}
			time.Sleep(time.Second)
		}
		return fmt.Errorf("`import finish %s` was refused after %d passes over a frozen source", bucket, maxFrozenPassCount)
	}))
}

func forEachImport(run func(bucket string) error) error {
	var group errgroup.Group
	for bucket := range importBuckets {
		group.Go(func() error { return run(bucket) })
	}
	return group.Wait()
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
