# Runs the step that its arguments name, and prints only what PostgreSQL must answer alike.
require "logger"
require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))

class Customer < ActiveRecord::Base
  has_many :orders, dependent: :destroy
  has_many :lines, through: :orders
  validates :email, :name, uniqueness: { case_sensitive: false }
  attribute :grace, :interval
end

class Order < ActiveRecord::Base
  belongs_to :customer, counter_cache: true, touch: true
  has_many :lines
  has_and_belongs_to_many :tags
end

class Line < ActiveRecord::Base
  belongs_to :order
end

class Tag < ActiveRecord::Base
end

def migrate(version)
  ActiveRecord::Migration.verbose = false
  p ActiveRecord::MigrationContext.new("migrations", ActiveRecord::SchemaMigration).migrate(version.to_i).map(&:name)
end

def dump
  ActiveRecord::SchemaDumper.dump
end

def fill
  rush = Tag.create!(name: "rush")
  %w[Ann Bob Cy].each_with_index do |name, i|
    customer = Customer.create!(name: name, email: "#{name}@example.com", labels: [name, "a,b"], grace: i.months + 90.5.seconds)
    i.times do |n|
      lines = [Line.new(cents: 100 * i), Line.new(cents: n + 1)]
      customer.orders.create!(total: 9.5 * i + n, due_on: Date.new(2030, 1, i), lines: lines, tags: [rush].take(n))
    end
  end
end

def seeded
  p ActiveRecord::Base.connection.select_rows("SELECT id, name FROM plans ORDER BY id"), Tag.find(100).name
  p ActiveRecord::Base.connection.select_value("INSERT INTO plans (name) VALUES ('next') RETURNING id")
end

def failure(&work)
  Customer.transaction(requires_new: true, &work)
  puts "no failure"
rescue ActiveRecord::ActiveRecordError => e
  p [e.class, e.cause.class]
end

def use
  p Customer.new.slice(:labels, :settings, :grace, :active)
  p Customer.order(:name).pluck(:name, :labels, :grace, :orders_count)
  p Customer.eager_load(orders: :lines).order(:name).limit(2).map { |c| c.orders.flat_map(&:lines).map(&:cents).sort }
  p Order.preload(:tags, :customer).order(:total).map { |o| [o.customer.name, o.pay_by, o.tags.map(&:name)] }
  p Customer.left_joins(:lines).group(:name).order(:name).sum(:cents)
  p Customer.where.missing(:orders).pluck(:name)
  p Customer.new(name: "ANN", email: "ann@EXAMPLE.com").tap(&:validate).errors.full_messages
  p Order.joins(:tags).where(tags: { name: "rush" }).update_all(state: "sent")
  Customer.transaction do
    failure { Customer.find_by!(name: "Bob").update_column(:email, "Cy@example.com") }
    failure { Customer.find_by!(name: "Bob").delete }
    failure { Line.first.update!(cents: 0) }
    failure { [Order.first, Order.first].each { |order| order.update!(state: "paid") } }
    Customer.lock.find_by!(name: "Bob").update!(referrer_id: Customer.find_by!(name: "Cy").id)
  end
  Customer.upsert({ email: "Ann@example.com", name: "Anna", created_at: Time.now, updated_at: Time.now }, unique_by: :email)
  Customer.find_by!(name: "Cy").destroy!
  p Customer.order(:name).pluck(:name, :referrer_id), Line.find_each(batch_size: 1).map(&:cents).sort
end

send(*ARGV)
