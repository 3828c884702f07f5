#include "net/url.hpp"

#include <gmock/gmock.h>
#include <strake/errors.hpp>

namespace strake::net {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string secret() { return "5ec2e75ec2e75ec2e75ec2e75ec2e700"; }
std::string key() { return std::string(62, 'a') + "01"; }
std::string url_at(const std::string& address) {
  return "strake://ann:" + secret() + "@" + address + "/" + key();
}

TEST(Url, ReadsWhatItWrites) {
  for (const char* address : {"127.0.0.1:1", "yard-db.example:65535", "[::1]:7461"}) {
    const Url url = Url::parse(url_at(address));
    EXPECT_EQ(url.account, "ann");
    EXPECT_EQ(url.secret, secret());
    EXPECT_EQ(url.server_key, key());
    EXPECT_EQ(url.to_string(), url_at(address));
  }
}

TEST(Url, IgnoresWhatCopyingAndFilesAdd) {
  const std::string url = url_at("host:1");
  for (const std::string& text : {url + "\n", "  " + url + "\r\n", '"' + url + '"',
                                  " '" + url + "' ", "\xEF\xBB\xBF" + url}) {
    EXPECT_EQ(Url::parse(text).to_string(), url);
  }
}

TEST(Url, MayNameAClustersMembers) {
  const std::string text = url_at("db1:1,[::1]:2,10.0.0.3:3") + "?cluster=00000000000000ff";
  const Url url = Url::parse(text);
  EXPECT_EQ(url.addresses(), (std::vector<Address>{{"db1", 1}, {"::1", 2}, {"10.0.0.3", 3}}));
  EXPECT_EQ(url.cluster, 255U);
  EXPECT_EQ(url.to_string(), text);
  for (const std::string& bad : {text + "f", url_at("a:1,"), url_at("a,b,c,d,e,f,g,h,i,j")}) {
    EXPECT_THROW(std::ignore = Url::parse(bad), Misuse);
  }
}

TEST(Url, ThePortMayBeLeftOut) {
  EXPECT_EQ(Url::parse(url_at("host")).address.port, default_port);
  EXPECT_EQ(Url::parse(url_at("[::1]")).address.host, "::1");
}

void expect_refused(const std::string& text) {
  try {
    std::ignore = Url::parse(text);
    ADD_FAILURE() << "accepted " << text;
  } catch (const Misuse& error) {
    EXPECT_THAT(error.what(), Not(HasSubstr("5ec2e7")));
  }
}

TEST(Url, RefusesEveryTruncationWithoutShowingTheSecret) {
  const std::string url = url_at("host:1");
  for (std::size_t size = 0; size < url.size(); ++size) expect_refused(url.substr(0, size));
}

TEST(Url, RefusesMalformedPartsWithoutShowingTheSecret) {
  for (const char* address :
       {"", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1", "a b:1"}) {
    expect_refused(url_at(address));
  }
  expect_refused(url_at("host:" + secret()));
  expect_refused(url_at("host:1") + "0");
  expect_refused("https" + url_at("host:1").substr(6));
  expect_refused("strake://" + secret() + "@host:1/" + key());
  expect_refused("strake://a\x1b:" + secret() + "@host:1/" + key());
}

}  // namespace
}  // namespace strake::net
