package objects

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// AmbientKeys finds keys where the AWS tools do, once they are first needed.
func AmbientKeys() *credentials.Credentials { return ambientKeys(&credentials.IAM{}) }

// ambientKeys takes the machine's role only if the user's profile names no keys of its own. It would otherwise act as somebody else.
func ambientKeys(machine credentials.Provider) *credentials.Credentials {
	env, file := &credentials.EnvAWS{}, &credentials.FileAWSCredentials{}
	if keys, _ := env.RetrieveWithCredContext(nil); !keys.SignerType.IsAnonymous() {
		return keysFrom(env)
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	switch settings, found := profileSettings(name); {
	case !found && name != "default":
		return credentials.New(&noKeys{reason: fmt.Errorf("AWS_PROFILE names %q, which is in neither of the AWS files; correct it, or unset it", name)})
	case slices.Contains(settings, "role_arn"):
		return credentials.New(&noKeys{reason: fmt.Errorf("the AWS profile %q has a role_arn, which Rangefeed cannot assume by itself; "+
			"add a profile with `credential_process = aws configure export-credentials --profile %[1]s`, and name that one in AWS_PROFILE", name)})
	case slices.ContainsFunc(settings, namesKeys):
		return credentials.New(file)
	}
	return keysFrom(file, machine)
}

func namesKeys(setting string) bool {
	return slices.Contains([]string{"aws_access_key_id", "aws_secret_access_key", "credential_process", "sso_role_name"}, setting)
}

// profileSettings returns the names of a profile's settings in both of the AWS files.
func profileSettings(profile string) (settings []string, found bool) {
	home, _ := os.UserHomeDir()
	for _, path := range []string{
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")),
	} {
		file, err := ini.Load(path)
		if err != nil {
			continue
		}
		for _, section := range file.Sections() {
			if section.Name() == profile || section.Name() == "profile "+profile {
				settings, found = append(settings, section.KeyStrings()...), true
			}
		}
	}
	return settings, found
}

// noKeys refuses every request.
type noKeys struct {
	credentials.Static
	reason error
}

func (n *noKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return credentials.Value{}, RefusedError{n.reason}
}

func (*noKeys) IsExpired() bool { return true }

// keysFrom takes S3's keys from the first provider that has some.
func keysFrom(providers ...credentials.Provider) *credentials.Credentials {
	return credentials.New(&keyChain{Chain: credentials.Chain{Providers: providers}})
}

// A keyChain fails while keys that it has had cannot be renewed. A plain chain would go on without
// keys, and S3's AccessDenied would then make a passing fault look like a lasting one.
type keyChain struct {
	credentials.Chain
	hadKeys bool
}

func (c *keyChain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := c.Chain.RetrieveWithCredContext(cc)
	if err != nil || !keys.SignerType.IsAnonymous() {
		c.hadKeys = c.hadKeys || err == nil
		return keys, err
	}
	if c.hadKeys {
		err = errors.New("the keys for S3 could not be renewed from the credentials file or the machine's role")
	}
	return keys, err
}
