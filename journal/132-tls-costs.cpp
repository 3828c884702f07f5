// What a TLS library costs a server for one exchange, with many connections and cold caches.
#include <gnutls/gnutls.h>
#include <openssl/ssl.h>
#include <unistd.h>
#include <algorithm>
#include <chrono>
#include <cstring>
#include <random>
#include <string>
#include <vector>
struct Pipe {
  std::string bytes;
  bool drop = false;
  int get(void* to, size_t n) {
    n = std::min(n, bytes.size());
    memcpy(to, bytes.data(), n);
    bytes.erase(0, n);
    return n;
  }
  void put(const void* p, size_t n) {
    if (!drop) bytes.append((const char*)p, n);
  }
};
struct End {
  Pipe *in, *out;
};
BIO* bio(End* e) {
  static BIO_METHOD* m = [] {
    auto m = BIO_meth_new(100 | BIO_TYPE_SOURCE_SINK, "p");
    BIO_meth_set_read(m, [](BIO* b, char* t, int n) {
      BIO_clear_retry_flags(b);
      n = ((End*)BIO_get_data(b))->in->get(t, n);
      if (!n) {
        BIO_set_retry_read(b);
        return -1;
      }
      return n;
    });
    BIO_meth_set_write(m, [](BIO* b, const char* t, int n) {
      ((End*)BIO_get_data(b))->out->put(t, n);
      return n;
    });
    BIO_meth_set_ctrl(m, [](BIO*, int c, long, void*) -> long { return c == BIO_CTRL_FLUSH; });
    return m;
  }();
  BIO* b = BIO_new(m);
  BIO_set_data(b, e);
  BIO_set_init(b, 1);
  return b;
}
struct C {
  Pipe up, down;
  End ce{&down, &up}, se{&up, &down};
  SSL *c, *s;
  gnutls_session_t g;
};
int main(int, char** v) {
  std::string mode = v[1];
  bool gnu = mode == "gnutls";
  int N = 500, R = atoi(v[2]);
  auto ctx = [&](auto m) {
    auto x = SSL_CTX_new(m);
    SSL_CTX_set_ciphersuites(x, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(x, "X25519");
    SSL_CTX_set_num_tickets(x, 0);
    SSL_CTX_set_read_ahead(x, 1);
    SSL_CTX_set_default_read_buffer_len(x, 65536);
    if (mode != "keep") SSL_CTX_set_mode(x, SSL_MODE_RELEASE_BUFFERS);
    return x;
  };
  auto cc = ctx(TLS_client_method()), sc = ctx(TLS_server_method());
  SSL_CTX_use_certificate_file(sc, "c.pem", 1);
  SSL_CTX_use_PrivateKey_file(sc, "k.pem", 1);
  gnutls_certificate_credentials_t cr;
  gnutls_certificate_allocate_credentials(&cr);
  gnutls_certificate_set_x509_key_file(cr, "c.pem", "k.pem", GNUTLS_X509_FMT_PEM);
  gnutls_priority_t pr;
  gnutls_priority_init(&pr, "NORMAL", 0);
  auto now = [] {
    return std::chrono::duration<double, std::micro>(
               std::chrono::steady_clock::now().time_since_epoch())
        .count();
  };
  std::vector<C> cs(N);
  double hs = 0;
  for (auto& c : cs) {
    c.c = SSL_new(cc);
    auto b = bio(&c.ce);
    SSL_set_bio(c.c, b, b);
    SSL_set_connect_state(c.c);
    double t = now();
    if (gnu) {
      gnutls_init(&c.g, GNUTLS_SERVER | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS);
      gnutls_priority_set(c.g, pr);
      gnutls_credentials_set(c.g, GNUTLS_CRD_CERTIFICATE, cr);
      gnutls_transport_set_ptr(c.g, &c.se);
      gnutls_transport_set_pull_function(c.g, [](void* e, void* t, size_t n) -> ssize_t {
        n = ((End*)e)->in->get(t, n);
        if (!n) {
          errno = EAGAIN;
          return -1;
        }
        return n;
      });
      gnutls_transport_set_push_function(c.g, [](void* e, const void* t, size_t n) -> ssize_t {
        ((End*)e)->out->put(t, n);
        return n;
      });
    } else {
      c.s = SSL_new(sc);
      b = bio(&c.se);
      SSL_set_bio(c.s, b, b);
      SSL_set_accept_state(c.s);
    }
    hs += now() - t;
    for (bool d = false; !d;) {
      SSL_do_handshake(c.c);
      t = now();
      d = gnu ? gnutls_handshake(c.g) == 0 : SSL_do_handshake(c.s) == 1;
      hs += now() - t;
    }
    c.down.drop = true;
  }
  printf("%s %s handshake %.0f", mode.c_str(), OpenSSL_version(OPENSSL_VERSION_STRING), hs / N);
  std::mt19937 r(1);
  static char buf[65536], junk[64 << 20];
  memset(junk, 1, sizeof junk);
  for (int size : {1000, 4000, 16000}) {
    std::vector<double> rd, wr;
    for (int i = 0; i < R; i++) {
      int n = r() % N;
      auto& c = cs[n];
      static std::vector<std::vector<std::string>> q(N);
      if (q[n].empty()) {
        for (int k = 0; k < 64; k++) {
          SSL_write(c.c, buf, 400);
          q[n].insert(q[n].begin(), c.up.bytes);
          c.up.bytes.clear();
        }
      }
      c.up.bytes = q[n].back();
      q[n].pop_back();
      auto pollute = [&] {
        for (int k = 0; k < 1500; k++) junk[r() % sizeof junk]++;
      };
      usleep(30);
      pollute();
      double t = now();
      size_t got;
      if (gnu)
        got = gnutls_record_recv(c.g, buf, 16384);
      else if (mode == "two") {
        SSL_read_ex(c.s, buf, 4, &got);
        SSL_read_ex(c.s, buf, 396, &got);
        got += 4;
      } else
        SSL_read_ex(c.s, buf, 16384, &got);
      rd.push_back(now() - t);
      if (got != 400) abort();
      pollute();
      memset(buf, i, size);
      t = now();
      gnu ? gnutls_record_send(c.g, buf, size) : SSL_write(c.s, buf, size);
      wr.push_back(now() - t);
    }
    std::sort(rd.begin(), rd.end());
    std::sort(wr.begin(), wr.end());
    printf(" | read %.2f write%d %.2f", rd[R / 2], size, wr[R / 2]);
  }
  puts("");
}
