package node

import (
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/internal/httpapi"
)

// checkOrigin keeps other sites' pages from using an operator's browser, which
// can reach loopback and may hold a client certificate. It covers GET too,
// which http.CrossOriginProtection does not: an audit or a profile is work,
// even if the page cannot read the answer.
func (n *Node) checkOrigin(r *http.Request) error {
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	foreign := site != "" && site != "same-origin" && site != "none"
	if origin != "" {
		u, err := url.Parse(origin)
		foreign = foreign || err != nil || u.Host != r.Host
	}
	linkToPage := r.Method == http.MethodGet && r.URL.Path == "/"
	if foreign && !linkToPage {
		return httpapi.Forbidden("pages from other origins may not call this node")
	}

	// A site that points its own name at us passes for the same origin. TLS
	// defeats that; in plaintext, only the Host header gives it away. Beyond
	// loopback, programs may know us by any name, so only browsers are checked.
	// So too for a name without a dot, which no outside site can have.
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if n.Certs == nil && (httpapi.FromBrowser(r) || local.IP.IsLoopback() && strings.Contains(host, ".")) && net.ParseIP(host) == nil && !slices.Contains(n.hosts, host) {
		return httpapi.Forbidden("this node does not answer to the name %q: use its IP address, or start it with that name in --advertise", host)
	}

	// In plaintext beyond loopback, a browser sends neither header for an image, a frame or a
	// link. Our own page's requests have a Referer, which another's can withhold but not forge.
	silent := n.Certs == nil && httpapi.FromBrowser(r) && origin == "" && site == "" && host != "localhost" && !net.ParseIP(host).IsLoopback()
	if silent && !linkToPage && r.URL.Path != "/healthz" && !isProbe(r.URL.Path) {
		if from, err := url.Parse(r.Referer()); err != nil || from.Host != r.Host {
			return httpapi.Forbidden("without certificates, this node cannot tell that a browser's request is not from another site's page: "+
				"open http://%s/, or use curl. A program that passes for a browser can send that address as its Referer", r.Host)
		}
	}
	return nil
}

// ownNames includes the empty name, which is all that HTTP/1.0 sends.
func ownNames(cfg Config) []string {
	machine, _ := os.Hostname() // One name fewer is no harm.
	names := []string{"", "localhost", strings.ToLower(machine)}
	for _, addr := range []string{cfg.Listen, cfg.Advertise} {
		names = append(names, strings.ToLower((&url.URL{Host: addr}).Hostname()))
	}
	return names
}
