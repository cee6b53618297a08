// Command poolstore is the server and the operator's CLI of the poolstore object store.
package main

import (
	"os"

	"github.com/poolstore/poolstore/internal/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
