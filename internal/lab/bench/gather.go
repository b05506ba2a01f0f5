package bench

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
)

// maxResultBytes is far more than the result of any one process.
const maxResultBytes = 64 << 20

var resultName = regexp.MustCompile(`^[a-z0-9]{1,64}\.(gz|txt)$`)

// Gatherer is how hosts that share no file system agree on a run and pool its results.
// GET /start and GET /zone return the file of that name in dir, once there is one. PUT /results/NAME
// saves a file under dir/results, where it appears only when it is whole.
func Gatherer(dir string) (http.Handler, error) {
	results := filepath.Join(dir, "results")
	mux := http.NewServeMux()
	for _, name := range []string{"start", "zone"} {
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, filepath.Join(dir, name)) })
	}
	mux.HandleFunc("PUT /results/{name}", func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("name")
		if !resultName.MatchString(name) {
			http.Error(w, "a result's name must match "+resultName.String(), http.StatusBadRequest)
			return
		}
		if err := save(dir, filepath.Join(results, name), http.MaxBytesReader(w, r.Body, maxResultBytes)); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	return mux, os.MkdirAll(results, 0o750)
}

func save(scratchDir, path string, content io.Reader) error {
	f, err := os.CreateTemp(scratchDir, "arriving")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	if err := errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return os.Rename(f.Name(), path)
}
