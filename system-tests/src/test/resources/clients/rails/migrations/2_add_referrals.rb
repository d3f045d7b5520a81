class AddReferrals < ActiveRecord::Migration[6.1]
  def change
    add_reference :customers, :referrer, foreign_key: { to_table: :customers, on_delete: :nullify }
    change_column :lines, :cents, :bigint
    rename_column :orders, :due_on, :pay_by
    add_index :orders, %i[state pay_by], order: { pay_by: :desc }
  end
end
