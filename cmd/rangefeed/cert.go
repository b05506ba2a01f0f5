package main

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/certs"
)

const year = 365 * 24 * time.Hour

func init() { register(newCert) }

func newCert() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cert",
		Short: "Make the certificates for mutual TLS",
		Long: `Make a certificate authority, then a directory for each node and client to
pass as --certs. Running a command again renews that certificate, and running
processes use the new files for their next connection.`,
		Example: `  rangefeed cert ca
  rangefeed cert node local --hosts 127.0.0.1,localhost
  rangefeed cert admin ada
  rangefeed status --certs certs/admin-ada`,
	}
	cmd.AddCommand(newCertCA(), newCertShow(),
		newCertIssue(certs.Node, "a control, store or capture node", "s1 --hosts 10.0.0.4,s1.example.com"),
		newCertIssue(certs.Admin, "an operator", "ada"),
		newCertIssue(certs.Writer, "an application that runs transactions", "dispatch"),
		newCertIssue(certs.Consumer, "a named consumer of some key prefixes", "search --prefix load/ --prefix bid/"),
		newCertIssue(certs.Monitor, "Prometheus, or someone who only looks", "prometheus"))
	return cmd
}

func authorityFlags(cmd *cobra.Command, lifetime time.Duration) (dir *string, validFor *time.Duration) {
	validFor = cmd.Flags().Duration("valid-for", lifetime, "how long the certificate lasts")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *validFor <= 0 {
			return fmt.Errorf("--valid-for is %v, but must be above zero", *validFor)
		}
		return nil
	}
	return cmd.Flags().String("ca", filepath.Join("certs", "ca"), "`DIR` of the authority"), validFor
}

func newCertCA() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ca",
		Short:   "Make the authority that signs all the others",
		Long:    "Make the authority that signs a cluster's certificates. Whoever has its\ndirectory can make any of them, so keep it off the nodes.",
		Example: "  rangefeed cert ca --ca /secure/rangefeed-ca",
	}
	dir, validFor := authorityFlags(cmd, 10*year)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := certs.NewAuthority(*dir, *validFor); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), *dir)
		return nil
	}
	return cmd
}

func newCertIssue(role certs.Role, holder, example string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     string(role) + " NAME",
		Short:   "Make a certificate for " + holder,
		Example: fmt.Sprintf("  rangefeed cert %s %s", role, example),
		Args:    cobra.ExactArgs(1),
	}
	caDir, validFor := authorityFlags(cmd, year)
	out := cmd.Flags().String("out", "", "`DIR` to write (default: "+string(role)+"-NAME, beside the authority)")
	var hosts, prefixes []string
	switch role {
	case certs.Node:
		cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "`NAMES` and IP addresses by which the node is dialled (required)")
		require(cmd, "hosts")
	case certs.Consumer:
		cmd.Flags().StringArrayVar(&prefixes, "prefix", nil, "a `PREFIX` that it may read, or '' for every key; repeat for more (required)")
		require(cmd, "prefix")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := certs.Identity{Role: role, Name: args[0], Prefixes: prefixes}
		if err := id.Validate(); err != nil {
			return exitError{err, exitUsage}
		}
		for _, host := range hosts {
			if host == "" || strings.Contains(host, ":") && net.ParseIP(host) == nil {
				return usageErrorf("--hosts takes names and IP addresses without ports, not %q", host)
			}
		}
		ca, err := certs.OpenAuthority(*caDir)
		if err != nil {
			return err
		}
		if *out == "" {
			*out = filepath.Join(*caDir, "..", string(role)+"-"+id.Name)
		}
		if err := ca.Issue(*out, id, *validFor, hosts...); err != nil {
			return err
		}
		if time.Until(ca.Expiry()) < *validFor {
			fmt.Fprintf(cmd.ErrOrStderr(), "rangefeed: this certificate lasts only until its authority expires, at %s; "+
				"change the authority before then, as docs/security.md says\n", ca.Expiry().Format(time.RFC3339))
		}
		fmt.Fprintln(cmd.OutOrStdout(), *out)
		return nil
	}
	return cmd
}

func newCertShow() *cobra.Command {
	return &cobra.Command{
		Use:     "show DIR",
		Short:   "Say who holds a certificate, and until when",
		Example: "  rangefeed cert show certs/consumer-search",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := certs.Open(filepath.Clean(args[0]))
			if err != nil {
				return err
			}
			leaf, out := dir.Leaf(), cmd.OutOrStdout()
			id, err := certs.Identify(leaf)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "role     %s\nname     %s\n", id.Role, id.Name)
			for _, p := range id.Prefixes {
				fmt.Fprintf(out, "prefix   %q\n", p)
			}
			for _, ip := range leaf.IPAddresses {
				fmt.Fprintf(out, "host     %s\n", ip)
			}
			for _, name := range leaf.DNSNames {
				fmt.Fprintf(out, "host     %s\n", name)
			}
			var with string
			if dir.Expiry().Before(leaf.NotAfter) {
				with = ", with its authority"
			}
			fmt.Fprintf(out, "expires  %s%s\n", dir.Expiry().Format(time.RFC3339), with)
			return nil
		},
	}
}
